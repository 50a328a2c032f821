# Five nodes in five zones, for Kubernetes 1.35 or later. docs/operate/kubernetes.md has the steps.
apiVersion: v1
kind: Service
metadata: {name: onelog, namespace: onelog}
spec:
  clusterIP: None
  # A node becomes ready only after it has reached the others by their names.
  publishNotReadyAddresses: true
  selector: {app: onelog}
  ports:
    - {name: tcp-client, port: 7401}
    - {name: tcp-http, port: 7402}
    - {name: tcp-peer, port: 7403}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: onelog, namespace: onelog}
spec:
  maxUnavailable: 1
  selector:
    matchLabels: {app: onelog}
---
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: onelog, namespace: onelog}
spec:
  serviceName: onelog
  replicas: 5
  # No node is ready before a majority runs.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app: onelog}
  template:
    metadata:
      labels: {app: onelog}
    spec:
      # On SIGTERM the node transfers its leaderships before it exits.
      terminationGracePeriodSeconds: 60
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        runAsUser: 65532
        runAsGroup: 65532
        fsGroup: 65532
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 5
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app: onelog}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app: onelog}
      containers:
        - name: onelog
          image: onelog:latest
          args:
            - server
            - --data-dir=/var/lib/onelog/data
            - --cluster-name=production
            - --zone=$(ZONE)
            - --advertise-host=$(POD_NAME).onelog.onelog.svc
            - --client-address=0.0.0.0:7401
            - --http-address=0.0.0.0:7402
            - --peer-address=0.0.0.0:7403
            - --health-address=0.0.0.0:7404
            - --tls-ca=/etc/onelog/ca.crt
            - --tls-cert=/etc/onelog/node.crt
            - --tls-key=/etc/onelog/node.key
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
            - name: ONELOG_CLUSTER_ID
              valueFrom:
                configMapKeyRef: {name: onelog, key: cluster-id, optional: true}
          livenessProbe:
            httpGet: {path: /healthz, port: 7404}
            timeoutSeconds: 10
            failureThreshold: 6
          readinessProbe:
            httpGet: {path: /readyz, port: 7404}
            timeoutSeconds: 10
            periodSeconds: 2
          # The memory budget is half of the limit.
          resources:
            requests: {cpu: "4", memory: 16Gi}
            limits: {memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/onelog}
            - {name: certificates, mountPath: /etc/onelog, readOnly: true}
      volumes:
        - name: certificates
          secret: {secretName: onelog-node, defaultMode: 288}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 500Gi}
