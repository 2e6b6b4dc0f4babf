"""The upgrade of whole banks, which `release/upgrade --banks` rehearses."""
