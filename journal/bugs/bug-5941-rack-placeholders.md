# Bug 5941: rack names with a placeholder or an invisible character

- **Symptom:** `%ZONE%` and `rack-$zone` put all nodes into one rack. A no-break space made one rack count as two, so that it could hold a majority.
- **Fix:** A rack name with the syntax of a shell, Windows or a template is refused. So is one with a character that `fmt` does not consider printable. Paths keep a narrower rule, because a rename moves data.
- **Rejected:** Only ASCII letters and digits, which refuses ordinary names that 1.5.0 took. Removing the characters, which is ambiguous inside a name.
- **Not detected:** Letters that look alike, and the two Unicode forms of one accented letter.
- **Tests:** `ConfigTest.RefusesRackWithPlaceholder`, `RefusesRackWithInvisibleCharacter`, `AcceptsRackWithVisibleCharacters`.
