# 643. U20: four kinds of damage stopped the index at every start

Breaks of the fixes for [V17](370-a-damaged-index-is-built-again.md) and [V23](465-rot-that-a-compaction-meets.md).

| How it showed | Cause | Fix |
|---|---|---|
| A table or a list of tables was cut to nothing | The store gives `EINVAL`, which was not taken for damage | It is |
| The file `version` was lost | The store gives `EEXIST` | Likewise |
| A compaction met rot while the genesis state was written | Only the other writes looked into a poisoned store | All writes share that code |
| By reading: `statements/` is a disk of its own | A rebuild deleted everything, and only root may enter `lost+found` | It leaves that |

**Tests.** `no_file_that_is_lost_or_cut_and_no_bad_bit_in_a_manifest_leaves_a_wrong_store_or_none`, `a_rotten_block_is_taken_for_damage_while_the_genesis_state_is_written` and
`a_store_on_a_disk_of_its_own_is_built_again_beside_lost_and_found`.

**Cost.** None.
