#!/usr/bin/env bash
# Checks and tests the alerting rules.
set -euo pipefail

promtool check rules deploy/alerts.yml deploy/backup_alerts.yml
promtool test rules deploy/alerts_test.yml deploy/backup_alerts_test.yml
