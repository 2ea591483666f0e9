# `keys add` granted the key of a cut last line

**Found by** an independent model tester, by reading. The test below confirmed it.

**Cause.** Routers ignore a last line without a newline while it may have lost its `geography=`. `keys add` and `keys remove` rewrite every line with a newline, so they made that key valid in every geography.

**Fix.** Both commands refuse such a file, with the routers' message. Keeping the line unterminated was no option, since `keys add` appends after it.

**Cost.** If some keys have geographies, an operator whose editor omits the last newline must add it first.

**Test.** `test_key_addition_does_not_grant_the_key_of_a_cut_last_line`, which fails without the fix.
