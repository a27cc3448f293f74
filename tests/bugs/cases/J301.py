"""As O61, but both towers are restored too. Only the other host keeps its disk."""

import runpy
import sys
from pathlib import Path

sys.argv.append("--towers")
runpy.run_path(str(Path(__file__).with_name("O61.py")))
