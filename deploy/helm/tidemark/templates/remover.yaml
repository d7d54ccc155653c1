{{- if and .Values.remover.enabled (not .Values.voter.setup) }}
{{- $component := list . "remover" }}
{{- $roleKind := ternary "ClusterRole" "Role" .Values.remover.allNamespaces }}
{{- $roleName := printf "%s-%s-remover" .Release.Namespace .Release.Name }}
apiVersion: apps/v1
kind: Deployment
metadata: {{- include "tidemark.metadata" $component | nindent 2 }}
spec:
  replicas: 2 # A pod that is deleted while no remover runs stays in the roster.
  selector:
    matchLabels: {{- include "tidemark.labels" $component | nindent 6 }}
  template:
    metadata:
      labels: {{- include "tidemark.labels" $component | nindent 8 }}
    spec:
      {{- include "tidemark.podSettings" $component | nindent 6 }}
      {{- include "tidemark.spreadPods" $component | nindent 6 }}
      serviceAccountName: {{ .Release.Name }}-remover
      containers:
        - name: remover
          {{- include "tidemark.containerSettings" $component | nindent 10 }}
          args:
            - fleet
            - remove-pods
            - {{ print "--selector=tidemark/member-of=" .Values.cluster | quote }}
            - --namespace={{ ternary "" .Release.Namespace .Values.remover.allNamespaces }}
            - --trust-node-deletion={{ .Values.remover.trustNodeDeletion }}
            - --service-account-dir=/var/run/secrets/kubernetes.io/serviceaccount
            - {{ print "--endpoint=" (include "tidemark.voterEndpoints" .) | quote }}
            {{- include "tidemark.commonArgs" . | nindent 12 }}
          volumeMounts:
            - {{ include "tidemark.tlsMount" . }}
      volumes:
        - {{ include "tidemark.tlsVolume" $component }}
---
{{ include "tidemark.disruptionBudget" $component }}
  unhealthyPodEvictionPolicy: AlwaysAllow
---
apiVersion: v1
kind: ServiceAccount
metadata: {{- include "tidemark.metadata" $component | nindent 2 }}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $roleKind }}
metadata:
  name: {{ $roleName }}
  labels: {{- include "tidemark.labels" $component | nindent 4 }}
rules:
  - {apiGroups: [""], resources: [pods], verbs: [watch]}
---
apiVersion: rbac.authorization.k8s.io/v1
kind: {{ $roleKind }}Binding
metadata:
  name: {{ $roleName }}
  labels: {{- include "tidemark.labels" $component | nindent 4 }}
roleRef: {apiGroup: rbac.authorization.k8s.io, kind: {{ $roleKind }}, name: {{ $roleName }}}
subjects:
  - {kind: ServiceAccount, name: {{ .Release.Name }}-remover, namespace: {{ .Release.Namespace }}}
{{- end }}
