# Bugs 3940 and 3941: a rollback opens restricted resources

A new cluster sets `acl.restrict.anonymous`, which release 1.5.0 ignores. After `upgrade revert` and a rollback, a client without SASL
read and wrote a topic that a grant had closed, and no command had said so.

| Option | Result |
|---|---|
| Refuse the revert from format 8 while the setting is on and a grant exists | Chosen (3940). The metadata does not say whether nodes require SASL, so a cluster that does must also turn the setting off. |
| Refuse it whenever the setting is on | Every new cluster would be refused, although without a grant nothing is closed. |
| Convert the grants to denials for `ANONYMOUS` | A denial overrides that user's own grants, and the revert would add rules that nobody created. |
| Ignore the setting below format 8 | It would also end 3941, but a finalize could then lock out clients. Not tried. |

3941 stays open: a restriction that begins below format 8 needs no revert before a rollback.
