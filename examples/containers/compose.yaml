# Three nodes on one machine, and one site with a gateway and a box. See docs/containers.md.
name: lomara

x-container: &container
  image: lomara
  build: ../..
  user: ${LOMARA_USER:?set LOMARA_USER to $(id -u):$(id -g), which owns the keys}
  init: true
  read_only: true
  tmpfs: [/tmp]
  cap_drop: [ALL]
  security_opt: ["no-new-privileges:true"]

x-server: &server
  <<: *container
  restart: unless-stopped
  stop_grace_period: 25s

x-node: &node
  <<: *server
  command: [node, /etc/lomara, --state-directory, /var/lib/lomara/node]

x-site: &site
  <<: *server
  profiles: [site]
  secrets: [token]
  environment: { LOMARA_TOKEN_FILE: /run/secrets/token }

services:
  cli:
    <<: *container
    profiles: [cli]
    environment: { LOMARA_DIRECTORY: /cluster }
    volumes: ["./cluster:/cluster"]
  node0:
    <<: *node
    volumes: ["./cluster/nodes/node0:/etc/lomara:ro", "node0:/var/lib/lomara"]
  node1:
    <<: *node
    volumes: ["./cluster/nodes/node1:/etc/lomara:ro", "node1:/var/lib/lomara"]
  node2:
    <<: *node
    volumes: ["./cluster/nodes/node2:/etc/lomara:ro", "node2:/var/lib/lomara"]
  gateway:
    <<: *site
    command: [gateway, /etc/lomara/gateway.toml, --name, north-gateway]
    volumes: ["./site:/etc/lomara:ro", "gateway:/var/lib/lomara"]
  agent:
    <<: *site
    command: [agent, /etc/lomara/policy.toml, --name, north-1]
    volumes: ["./site:/etc/lomara:ro", "agent:/var/lib/lomara"]

secrets:
  token: { file: ./token }

volumes: { node0: {}, node1: {}, node2: {}, gateway: {}, agent: {} }
