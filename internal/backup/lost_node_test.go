package backup_test

import ()
