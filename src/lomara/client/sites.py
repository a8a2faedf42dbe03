"""The calls of a site's administrator, available as `Client.get_site()`."""

from collections.abc import Sequence

from lomara.client.session import Session
from lomara.protocol import routes, site_api


class Site:
    def __init__(self, session: Session, name: str) -> None:
        self._session = session
        self.name = name

    def get_rules(self) -> site_api.SiteRules:
        return self._session.call(routes.GET_SITE, site=self.name)

    def list_boxes(self) -> list[site_api.BoxStatus]:
        return self._session.call(routes.LIST_SITE_BOXES, site=self.name).boxes

    def list_tasks(self) -> list[site_api.SiteTask]:
        """Return every spec that has run at the site, then those that wait for its data."""
        return self._session.call(routes.LIST_SITE_TASKS, site=self.name).tasks

    def pause(self) -> None:
        """Stop the site's running leases, and give it no others until `resume`."""
        self._session.call(routes.PAUSE_SITE, site=self.name)

    def resume(self) -> None:
        self._session.call(routes.RESUME_SITE, site=self.name)

    def set_hours(self, windows: str | Sequence[str], time_zone: str | None = None) -> None:
        """Allow leases only in `windows`, such as "Mon-Fri 18:00-06:00". None of them: always."""
        windows = (windows,) if isinstance(windows, str) else tuple(windows)
        hours = site_api.AllowedHours(windows, time_zone)
        self._session.call(routes.SET_SITE_HOURS, hours, site=self.name)

    def withdraw_from_task(self, task: str) -> None:
        self._session.call(routes.WITHDRAW_SITE, site=self.name, task=task)

    def rejoin_task(self, task: str, tenant: str | None = None) -> None:
        self._session.call(
            routes.REJOIN_SITE, site_api.RejoinRequest(tenant), site=self.name, task=task
        )

    def approve_bundle(self, digest: str) -> None:
        """Let the site's boxes fetch and run the bundle. `digest` has all 64 digits."""
        self._session.call(routes.APPROVE_BUNDLE, site=self.name, bundle=digest)

    def revoke_approval(self, digest: str) -> None:
        self._session.call(routes.REVOKE_APPROVAL, site=self.name, bundle=digest)
