# Bugs 3940 and 3941: a rollback opens restricted resources

A new cluster sets `acl.restrict.anonymous`, which release 1.5.0 ignores. After `upgrade revert` and a rollback, a client without SASL
read and wrote a topic that a grant had closed, and no command had said so.

| Option | Result |
|---|---|
| Refuse the revert from format 8 while the setting is on and a grant exists | Chosen (3940). The metadata does not say whether nodes require SASL, so a cluster that does must also turn the setting off. |
| Refuse it whenever the setting is on | Every new cluster would be refused, although without a grant nothing is closed. |
| Convert the grants to denials for `ANONYMOUS` | A denial overrides that user's own grants, and the revert would add rules that nobody created. |
| Ignore the setting below format 8 | It would also end 3941, but a finalize could then lock out clients. Not tried. |
| Refuse grants below format 8 while it is on | A control primary of 1.5.0 would still store them, and the next roll would lock out clients. |
| Refuse `true` below format 8, and turn it off in a revert without grants | Chosen (3941). It is then never on where 1.5.0 can run. The operator must set it again after the next finalize. |

3941 was a restriction that began below format 8, and so needed no revert before a rollback.
