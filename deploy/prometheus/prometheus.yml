# Scrapes the cluster of a plain `kestrel up`. For another, list its nodes and keep the job's name.
global:
  scrape_interval: 10s
  evaluation_interval: 10s
rule_files:
  - alerts.yml
scrape_configs:
  - job_name: kestrel
    # With TLS and tokens, from copies that Prometheus's user can read:
    # scheme: https
    # tls_config: {ca_file: /etc/prometheus/kestrel-ca.pem}
    # authorization: {credentials_file: /etc/prometheus/kestrel-query-token}
    static_configs:
      - targets: ["127.0.0.1:8470", "127.0.0.1:8471", "127.0.0.1:8472", "127.0.0.1:8473",
                  "127.0.0.1:8510", "127.0.0.1:8511", "127.0.0.1:8512"]
