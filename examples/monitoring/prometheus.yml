# Scrapes three coordinators with the credentials of a user that has the role `monitor`.
global:
  scrape_interval: 15s
  evaluation_interval: 15s

rule_files:
  - alerts.yml

scrape_configs:
  - job_name: lomara
    scheme: https
    tls_config:
      ca_file: monitor/ca.crt
      cert_file: monitor/identity.crt
      key_file: monitor/identity.key
    static_configs:
      - targets: ["127.0.0.1:7400", "127.0.0.1:7412", "127.0.0.1:7424"]
