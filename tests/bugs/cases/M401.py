"""Two restored collectors prove no gap while the third is still away. Otherwise it is as O61."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--one-away")
runpy.run_path(str(Path(__file__).with_name("O61.py")))
