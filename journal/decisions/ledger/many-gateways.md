# A ledger for a hundred gateways
