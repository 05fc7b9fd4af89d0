# Bugs 4950 and 5951: a roll-back does not return a node

- **Found by** an independent test, on real processes.
- **Symptom of 4950:** after `node upgrade` to the roll's release on a checked node, the roll-back waited forever with "its previous binary has been replaced".
  The same followed when an upgraded node got a third build by hand and the roll was resumed.
- **Symptom of 5951:** after a repeated `upgrade start`, the roll-back completed without the nodes that the first roll had upgraded.
- **Cause:** the node wrote `<binary_link>.previous` at each check, but the control primary stored that link's build once, at the node's turn, and dropped it with the roll.
- **Fix:** a passed check sets both, and a failed one neither. A change of the build that the roll did not order repeats the check. A new roll inherits the ID if it
  equals `NodeInfo::previous_build_id`, which excludes a link that a manual upgrade has outdated. The roll-back of a complete roll with no node to return is refused.
- **Tests:** `FleetRoll.RollBack*` and `FleetRoll.RefusesTheRollBackOfACompleteRollThatHasUpgradedNoNode`.
- **Rejected by reasoning:** a repeated start that keeps the roll's ID would skip the check, and count each restart since the first roll as a crash.
  Without the comparison of build IDs, a roll-back to an overwritten file would report success.
- **Limit:** a node keeps one link. A roll to another release replaces it on each node that passes the check, even if that roll is then refused.
