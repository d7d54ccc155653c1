apiVersion: v2
name: tidemark
description: One region of a Tidemark cluster, with its voters, replicas, agents and backup
version: 0.1.0
# Sidecar containers, the sleep action of preStop, and terminal phases for all deleted pods.
kubeVersion: ">=1.30.0-0"
