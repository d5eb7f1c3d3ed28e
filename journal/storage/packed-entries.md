# Packing the commands of a log entry

## Problem

Sixty nodes at 50,000 transfers/s write 9 to 10.5 KB per transfer to one disk, which is more than its slow phases take. The three logs are the largest part.
