# A first look: a whole cluster on a generated map, with simulated drivers. Open http://localhost:8470.
name: kestrel

x-kestrel: &kestrel
  image: kestrel:0.11.1
  pull_policy: never
  volumes: [data:/data]

services:
  prepare:
    <<: *kestrel
    entrypoint: [sh, -ec]
    command:
      - |
        [ ! -f town.map ] || exit 0
        (umask 077; head -c 32 /dev/urandom | base64 > secret)
        kestrel map generate --segments 100000 --out town.osm.pbf
        kestrel map build town.osm.pbf --out town.map
  cluster:
    <<: *kestrel
    command: up --map town.map --data cluster --host cluster --secret-file secret --trusted-network
    depends_on: {prepare: {condition: service_completed_successfully}}
    ports: ["127.0.0.1:8470:8470"]
    healthcheck: {test: [CMD, curl, -fs, "http://cluster:8470/ready"], interval: 2s, start_period: 60s}
  drivers:
    <<: *kestrel
    command: simulate --map town.map --url http://cluster:8470 --token-file secret --trusted-network
    depends_on: {cluster: {condition: service_healthy}}

volumes:
  data:
