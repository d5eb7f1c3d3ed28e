# A cluster in the namespace "parakv". docs/guide/kubernetes.md has the steps and the requirements.
apiVersion: v1
kind: Service
metadata: {name: parakv, namespace: parakv}
spec:
  clusterIP: None
  # Nodes must reach each other to become ready.
  publishNotReadyAddresses: true
  selector: {app.kubernetes.io/name: parakv}
  ports:
    - {name: grpc, port: 7400}
    - {name: http, port: 7480}
---
apiVersion: policy/v1
kind: PodDisruptionBudget
metadata: {name: parakv, namespace: parakv}
spec:
  # Two nodes of different zones can be the majority of a group.
  maxUnavailable: 1
  selector:
    matchLabels: {app.kubernetes.io/name: parakv}
---
# One set for all zones, so that an update stops only one node at a time.
apiVersion: apps/v1
kind: StatefulSet
metadata: {name: parakv, namespace: parakv}
spec:
  serviceName: parakv
  replicas: 3
  # No node is ready before the others run.
  podManagementPolicy: Parallel
  selector:
    matchLabels: {app.kubernetes.io/name: parakv}
  template:
    metadata:
      labels: {app.kubernetes.io/name: parakv}
    spec:
      automountServiceAccountToken: false
      securityContext:
        runAsNonRoot: true
        fsGroup: 7400
        fsGroupChangePolicy: OnRootMismatch
        seccompProfile: {type: RuntimeDefault}
      topologySpreadConstraints:
        - topologyKey: topology.kubernetes.io/zone
          maxSkew: 1
          minDomains: 3
          whenUnsatisfiable: DoNotSchedule
          labelSelector:
            matchLabels: {app.kubernetes.io/name: parakv}
      affinity:
        podAntiAffinity:
          requiredDuringSchedulingIgnoredDuringExecution:
            - topologyKey: kubernetes.io/hostname
              labelSelector:
                matchLabels: {app.kubernetes.io/name: parakv}
      containers:
        - name: parakv
          image: parakv
          args:
            - node
            - start
            - --data-directory=/var/lib/parakv/data
            - --zone=$(ZONE)
            - --listen=0.0.0.0:7400
            - --advertise=$(POD_NAME).parakv.parakv.svc:7400
            - --join=parakv-0.parakv.parakv.svc:7400,parakv-1.parakv.parakv.svc:7400,parakv-2.parakv.parakv.svc:7400
            - --tls-directory=/etc/parakv/tls
            # Port 7400 still needs a certificate. Port 7480 serves only the probes and /metrics.
            - --http-listen=0.0.0.0:7480
            - --insecure
          env:
            - name: POD_NAME
              valueFrom:
                fieldRef: {fieldPath: metadata.name}
            - name: ZONE
              valueFrom:
                fieldRef: {fieldPath: "metadata.labels['topology.kubernetes.io/zone']"}
          ports:
            - {name: grpc, containerPort: 7400}
            - {name: http, containerPort: 7480}
          readinessProbe:
            httpGet: {path: /readyz, port: http}
            periodSeconds: 2
          livenessProbe:
            httpGet: {path: /healthz, port: http}
            timeoutSeconds: 10
            failureThreshold: 6
          resources:
            requests: {cpu: "8", memory: 16Gi}
            limits: {cpu: "8", memory: 16Gi}
          securityContext:
            allowPrivilegeEscalation: false
            readOnlyRootFilesystem: true
            capabilities: {drop: [ALL]}
          volumeMounts:
            - {name: data, mountPath: /var/lib/parakv}
            - {name: run-record, mountPath: /var/cache/parakv}
            - {name: tls, mountPath: /etc/parakv/tls, readOnly: true}
      volumes:
        - name: tls
          secret: {secretName: parakv-node-tls, defaultMode: 0440}
  volumeClaimTemplates:
    - metadata: {name: data}
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 250Gi}
    # It exposes a restored snapshot of the data volume, so never restore it.
    - metadata: {name: run-record}
      spec:
        accessModes: [ReadWriteOncePod]
        resources:
          requests: {storage: 1Gi}
