# Backups that hosts upload

To be measured.
