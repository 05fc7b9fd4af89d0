"""Set-ups, faults and checks that several process tests share."""
