# N206: One flipped bit in a table's definition made a run `incomplete`, with no word of damage

Status: fixed
Found by: an independent tester, a model, who flipped bits at random at 673c98f4.

With `PRIMARY` misspelt, SQLite takes it for part of the column's type. Every run's number then reads as null, so the store looked empty, and the verdict blamed the hosts.

Only a writer compared the definitions with its own. A reader now does too, so the store is passed over as damaged. The cost is that a harmless flip there now needs a fetch as well.

`test_a_flipped_bit_in_a_tables_definition_is_told_as_damage` shows it.
