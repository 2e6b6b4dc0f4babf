# 835. The seeds no longer wrote a shed page

The planted bug `a_shed_page_is_written_without_the_rest_of_it` was no longer caught by the fixed set of seeds.

A flush completes a shed page from the file only where writes are not deferred, so the state must be larger than the cache and at most twice as large. The seeds have caches of 8 and 256 pages.
In 300 of them the state had from 17 to 50 pages, so with the small cache writes were always deferred, and with the large one nothing was shed. No flush completed a page.

The code was right, and `where_writes_are_not_deferred_shed_pages_are_completed_from_the_file_and_outlive_power_losses` covers it. The bug is now given to that test. The seeds are unchanged.
