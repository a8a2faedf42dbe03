# For `promtool test rules`. Two coordinators report each site, and one of them lags.
rule_files: [../../examples/monitoring/alerts.yml]
tests:
  - interval: 1m
    input_series:
      - { series: 'lomara_site_online_boxes{site="north",instance="a"}', values: "9x9 0x60" }
      - { series: 'lomara_site_online_boxes{site="north",instance="b"}', values: "9x10 0x59" }
      - { series: 'lomara_site_online_boxes{site="south",instance="a"}', values: "9x9 0x3 9x56" }
      - { series: 'lomara_site_online_boxes{site="west",instance="a"}', values: "9x9 2x60" }
      - { series: 'lomara_site_errors{site="west",instance="a"}', values: "0+5x70" }
      - { series: 'lomara_site_updates_total{site="west",instance="a"}', values: "0+1x70" }
      - { series: 'lomara_gateway_workers{site="north",gateway="relay"}', values: "1x9 0x60" }
      - { series: 'lomara_gateway_workers{site="south",gateway="spare"}', values: "1x70" }
      - { series: 'lomara_zone_can_be_lost{zone="a"}', values: "1x9 0x60" }
    promql_expr_test:
      - expr: ALERTS{alertstate="firing", alertname!="LomaraNoLeader"}
        eval_time: 14m
        exp_samples: []
      - expr: count by (alertname, site, gateway, zone) (ALERTS{alertstate="firing", alertname!="LomaraNoLeader"})
        eval_time: 50m
        exp_samples:
          - { labels: '{alertname="LomaraSiteOffline", site="north"}', value: 1 }
          - { labels: '{alertname="LomaraSiteDegraded", site="west"}', value: 1 }
          - { labels: '{alertname="LomaraSiteFailing", site="west"}', value: 1 }
          - { labels: '{alertname="LomaraGatewayOffline", site="north", gateway="relay"}', value: 1 }
          - { labels: '{alertname="LomaraZoneCannotBeLost", zone="a"}', value: 1 }
