# A Prometheus configuration that scrapes collectors with reader credentials. List a tiebreaker too.
global: {scrape_interval: 5s, evaluation_interval: 5s} # the defaults would delay an incident's alert by up to 2 min
rule_files: [alerts.yaml]
scrape_configs:
  - job_name: kilntrace
    scheme: https
    tls_config:
      ca_file: /etc/kilntrace/ca.pem
      cert_file: /etc/kilntrace/reader.pem
      key_file: /etc/kilntrace/reader.pem
      server_name: collector.kilntrace.invalid # every collector certificate has this name
    static_configs:
      - targets: [collector-1.example.net:7400, collector-2.example.net:7400, collector-3.example.net:7400]
