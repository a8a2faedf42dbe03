"""The actions that the dashboard's own page may request, and no other page.

A browser presents its certificate or its cookie for any site's request. Only the page's own origin
can add ACTION_HEADER, because no preflight request is answered, and no script can set Origin.
"""

from aiohttp import hdrs, web

from lomara.protocol import routes

ACTION_HEADER = "X-Lomara-Dashboard"
# Each one can be undone, and its repetition changes nothing.
PAGE_ACTIONS = (
    routes.PAUSE_TASK,
    routes.RESUME_TASK,
    routes.PAUSE_SITE,
    routes.RESUME_SITE,
    routes.APPROVE_BUNDLE,
    routes.REVOKE_APPROVAL,
)


def is_from_own_page(request: web.Request) -> bool:
    return (
        ACTION_HEADER in request.headers
        and request.headers.get(hdrs.ORIGIN) == f"{request.scheme}://{request.host}"
        and request.headers.get("Sec-Fetch-Site", "same-origin") == "same-origin"
    )
