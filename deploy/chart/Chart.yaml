apiVersion: v2
name: tombola
description: The nodes of a Tombola network that come and go. Its ledger runs outside the chart.
type: application
version: 0.1.0
kubeVersion: ">=1.30.0-0"
