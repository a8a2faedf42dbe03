# Every coordinator with a quorum exports the cluster's metrics, so those rules drop `instance`.
groups:
  - name: lomara
    rules:
      - alert: LomaraNoLeader
        expr: absent(lomara_is_leader == 1)
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: No coordinator leads, so nothing is leased or published. Run `lomara status`.

      - alert: LomaraCellDown
        expr: max by (cell) (lomara_cell_is_linked) == 0
        for: 30s
        labels: { severity: critical }
        annotations:
          summary: "Cell {{ $labels.cell }} has no leader that reaches the root, so rounds wait. Run `lomara status`."

      - alert: LomaraCoordinatorDown
        expr: up{job="lomara"} == 0 or lomara_has_quorum == 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.instance }} is down or cut off from the quorum."

      - alert: LomaraNeedsOperator
        expr: lomara_needs_operator == 1
        for: 1m
        labels: { severity: critical }
        annotations:
          summary: "{{ $labels.instance }} cannot recover by itself. `lomara status` names the command."

      - alert: LomaraFrequentFailovers
        expr: max(changes(lomara_epoch[15m])) > 3
        labels: { severity: warning }
        annotations:
          summary: The leader changed {{ $value }} times in 15 minutes. Check CPU and disk latency.

      - alert: LomaraWorkersMissing
        expr: max by (node) (lomara_node_missing_workers) > 0
        for: 2m
        labels: { severity: warning }
        annotations:
          summary: "{{ $value }} aggregator workers of {{ $labels.node }} are not live."

      - alert: LomaraBlobsUnderReplicated
        expr: max(lomara_under_replicated_blobs) > 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "{{ $value }} blobs lack copies. Restart or replace the failed node."

      - alert: LomaraZoneCannotBeLost
        expr: min by (zone) (lomara_zone_can_be_lost) == 0
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The cluster cannot lose zone {{ $labels.zone }}. `lomara status` says why."

      - alert: LomaraSiteOffline
        expr: max by (site) (lomara_site_online_boxes) == 0
        for: 10m
        labels: { severity: critical }
        annotations:
          summary: "No box of {{ $labels.site }} is connected. Run `lomara site boxes --site {{ $labels.site }}`."

      - alert: LomaraSiteDegraded
        expr: >-
          0 < max by (site) (lomara_site_online_boxes)
          < 0.5 * max by (site) (max_over_time(lomara_site_online_boxes[1d]))
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "Only {{ $value }} boxes of {{ $labels.site }} are connected, under half of the last day's most."

      - alert: LomaraSiteFailing
        expr: >-
          max by (site) (delta(lomara_site_errors[30m]))
          > max by (site) (increase(lomara_site_updates_total[30m]))
        for: 30m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.site }} has more errors than updates. Its administrator can run `lomara failures` on a box."

      - alert: LomaraGatewayOffline
        expr: max by (site, gateway) (lomara_gateway_workers) == 0
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "Gateway {{ $labels.gateway }} of {{ $labels.site }} is offline. Start it, or revoke it if it is retired."

      - alert: LomaraGatewayCertificateExpiring
        expr: min by (site, gateway) (lomara_gateway_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: "Gateway {{ $labels.gateway }} of {{ $labels.site }} has not renewed its certificate. See its log."

      - alert: LomaraSpoolExhausted
        expr: max by (worker) (lomara_worker_reserved_bytes >= 0.9 * lomara_worker_spool_bytes)
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.worker }} has no spool space for new uploads, or a full disk."

      - alert: LomaraServersLimitFleet
        expr: max by (resource) (lomara_server_limit) == 1
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "The servers limit the fleet by {{ $labels.resource }}. See `lomara status`."

      - alert: LomaraTaskUnderShare
        expr: max by (task, tenant) (lomara_task_window_share < 0.9 and lomara_task_running == 1)
        for: 5m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.task }} has {{ $value | humanizePercentage }} of its entitlement."

      - alert: LomaraTaskStalled
        expr: >-
          max by (task, tenant) (
            lomara_task_version_age_seconds > 5 * lomara_task_round_seconds
            and lomara_task_running == 1
          )
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.task }} has not published for five rounds. Run `lomara task status`."

      - alert: LomaraTaskFailing
        expr: >-
          max by (task, tenant) (
            sum without (type) (rate(lomara_task_errors_total[10m]))
            > rate(lomara_task_updates_total[10m])
          )
        for: 10m
        labels: { severity: warning }
        annotations:
          summary: "{{ $labels.task }} has more errors than acknowledged updates."

      - alert: LomaraCertificateExpiring
        expr: lomara_certificate_expiry_timestamp_seconds - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: The certificate of {{ $labels.instance }} expires within 30 days.

      - alert: LomaraAggregatorCertificateExpiring
        expr: min by (node) (lomara_aggregator_certificate_expiry_timestamp_seconds) - time() < 30 * 86400
        labels: { severity: warning }
        annotations:
          summary: The certificate of {{ $labels.node }} expires within 30 days.

      - alert: LomaraUserCertificateExpiring
        expr: max by (name) (lomara_user_certificate_expiry_timestamp_seconds) - time() < 30 * 86400 > 0
        labels: { severity: warning }
        annotations:
          summary: The certificate of the user {{ $labels.name }} expires within 30 days.

      - alert: LomaraAuthorityExpiring
        expr: min(lomara_authority_certificate_expiry_timestamp_seconds) - time() < 365 * 86400
        labels: { severity: warning }
        annotations:
          summary: The cluster's certificate authorities expire within a year.
