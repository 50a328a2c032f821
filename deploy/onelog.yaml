# /etc/onelog/onelog.yaml: the settings of one node. The keys are the flags of
# "onelog server"; docs/reference/settings.md lists them all.

data-dir: /var/lib/onelog
cluster-name: production

# Set this to the ID that "onelog init" or "onelog restore" prints. The cluster then
# rebuilds this node after the loss of its disk without a command.
# cluster-id: 1234567890123456789

# These two differ per node. The certificate must cover advertise-host.
zone: zone-a
advertise-host: node1.example.com

client-address: 0.0.0.0:7401
http-address: 0.0.0.0:7402
peer-address: 0.0.0.0:7403

# The node reloads these files when they change.
tls-ca: /etc/onelog/ca.crt
tls-cert: /etc/onelog/node.crt
tls-key: /etc/onelog/node.key

# About half of the machine's memory. The rest serves as page cache for the tables.
memory-budget: 8GiB
